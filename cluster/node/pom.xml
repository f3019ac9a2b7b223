<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.starling</groupId>
    <artifactId>starling-cluster</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>starling-node</artifactId>
  <description>Puts the stages together as one node, for the server and the simulation alike.</description>

  <dependencies>
    <dependency>
      <groupId>io.starling</groupId>
      <artifactId>starling-control</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.starling</groupId>
      <artifactId>starling-queries</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
