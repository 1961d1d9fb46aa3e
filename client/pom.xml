<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.orderbus</groupId>
    <artifactId>orderbus-parent</artifactId>
    <version>0.6.0</version>
  </parent>

  <artifactId>orderbus-client</artifactId>
  <description>The client library for producers, readers and administration.</description>

  <properties>
    <!-- Client applications may run on Java 17. -->
    <maven.compiler.release>17</maven.compiler.release>
    <!-- Applications pass no JVM flag for the client, so its tests pass none either. -->
    <argLine>-Xmx2g</argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-transport</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <includes>
                <include>io.orderbus:orderbus-protocol</include>
                <include>io.orderbus:orderbus-transport</include>
              </includes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
