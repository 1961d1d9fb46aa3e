# Build in the unpacked archive: docker build --file containers/Dockerfile --tag orderbus .
# The launcher needs bash and a Java 25 runtime, and the native libraries need glibc.
FROM eclipse-temurin:25-jre

COPY bin /opt/orderbus/bin
COPY libexec /opt/orderbus/libexec
COPY lib /opt/orderbus/lib
COPY LICENSE NOTICE /opt/orderbus/
RUN install --directory --owner 10001 --group 10001 --mode 700 /var/lib/orderbus

ENV PATH=/opt/orderbus/bin:$PATH
USER 10001:10001
WORKDIR /tmp

# The launcher executes the JVM, so SIGTERM reaches it and drains the node.
ENTRYPOINT ["orderbus"]
CMD ["--help"]
