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

  <artifactId>orderbus-simulation</artifactId>
  <description>Seeded, deterministic simulation of a whole cluster.</description>

  <properties>
    <!-- Each simulated cluster uses one thread. -->
    <forkCount>0.125C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-examples</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-broker</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-controller</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-transport</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-node</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-archive</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-broker</artifactId>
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
                <include>io.orderbus:orderbus-client</include>
                <include>io.orderbus:orderbus-node</include>
                <include>io.orderbus:orderbus-storage</include>
                <include>io.orderbus:orderbus-controller</include>
                <include>io.orderbus:orderbus-archive</include>
                <include>io.orderbus:orderbus-broker</include>
                <include>io.orderbus:orderbus-examples</include>
              </includes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
