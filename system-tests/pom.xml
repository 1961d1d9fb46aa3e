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

  <artifactId>orderbus-system-tests</artifactId>
  <description>Tests that run real processes through the launcher.</description>

  <dependencies>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-cli</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-kafka</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-rig</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- Orders the build only: local-s3 runs as a process with its own classpath. -->
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-local-s3</artifactId>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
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
                <include>io.orderbus:orderbus-server</include>
                <include>io.orderbus:orderbus-local-s3</include>
                <include>io.orderbus:orderbus-cli</include>
                <include>io.orderbus:orderbus-kafka</include>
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
