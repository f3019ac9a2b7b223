<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.starling</groupId>
    <artifactId>starling</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>starling-model</artifactId>
  <description>Geometry, limits and the rules for valid input.</description>

  <properties>
    <tests.inThreads>true</tests.inThreads>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.starling</groupId>
      <artifactId>starling-api</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
