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

  <artifactId>orderbus-benchmark</artifactId>
  <description>Aeron Cluster and Kafka as systems of the rig. No other module depends on it.</description>

  <dependencies>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-rig</artifactId>
    </dependency>
    <dependency>
      <groupId>io.aeron</groupId>
      <artifactId>aeron-all</artifactId>
      <version>1.49.3</version>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka_2.13</artifactId>
      <version>${kafka.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <argLine>${argLine} --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED</argLine>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <includes>
                <include>io.orderbus:orderbus-protocol</include>
                <include>io.orderbus:orderbus-transport</include>
                <include>io.orderbus:orderbus-client</include>
                <include>io.orderbus:orderbus-examples</include>
                <include>io.orderbus:orderbus-rig</include>
              </includes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
