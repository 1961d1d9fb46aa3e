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
  <artifactId>orderbus-distribution</artifactId>
  <packaging>pom</packaging>
  <description>The distribution archive. Built only with -Drelease.</description>

  <!-- These order the build. The archive copies their target/lib, which the tests run too. -->
  <dependencies>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-kafka</artifactId>
    </dependency>
    <dependency>
      <groupId>io.orderbus</groupId>
      <artifactId>orderbus-local-s3</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.8.0</version>
        <configuration>
          <descriptors>
            <descriptor>assembly.xml</descriptor>
          </descriptors>
          <finalName>orderbus-${project.version}</finalName>
          <outputDirectory>${release.directory}</outputDirectory>
          <appendAssemblyId>false</appendAssemblyId>
          <attach>false</attach>
          <tarLongFileMode>posix</tarLongFileMode>
        </configuration>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
          </execution>
        </executions>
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
                <include>io.orderbus:orderbus-node</include>
                <include>io.orderbus:orderbus-storage</include>
                <include>io.orderbus:orderbus-controller</include>
                <include>io.orderbus:orderbus-archive</include>
                <include>io.orderbus:orderbus-broker</include>
                <include>io.orderbus:orderbus-server</include>
                <include>io.orderbus:orderbus-cli</include>
                <include>io.orderbus:orderbus-kafka</include>
                <include>io.orderbus:orderbus-local-s3</include>
              </includes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
