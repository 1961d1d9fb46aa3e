<configuration>
  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!-- Netty rejects the locally administered MAC addresses of the rig's hosts for its channel ids. -->
  <logger name="io.netty.util.internal.MacAddressUtil" level="ERROR"/>
  <!-- The admin client of Kafka logs each attempt to reach a node that is starting or down. -->
  <logger name="org.apache.kafka.clients.NetworkClient" level="ERROR"/>
  <root level="WARN">
    <appender-ref ref="stderr"/>
  </root>
</configuration>
