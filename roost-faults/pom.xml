<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.roost</groupId>
    <artifactId>roost-parent</artifactId>
    <version>0.7.0</version>
  </parent>

  <artifactId>roost-faults</artifactId>
  <description>The fault harness and the history checker</description>

  <dependencies>
    <dependency>
      <groupId>io.roost</groupId>
      <artifactId>roost-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.roost</groupId>
      <artifactId>roost-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.roost</groupId>
      <artifactId>roost-devstore</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.roaringbitmap</groupId>
      <artifactId>RoaringBitmap</artifactId>
    </dependency>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
  </dependencies>

  <build>
    <!-- Python imports the client and its driver from the jar. -->
    <resources>
      <resource>
        <directory>src/main/python</directory>
        <targetPath>python</targetPath>
        <includes>
          <include>*.py</include>
        </includes>
      </resource>
      <resource>
        <directory>../clients/python/src</directory>
        <targetPath>python</targetPath>
        <includes>
          <include>roost/**/*.py</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
