<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.starling</groupId>
    <artifactId>starling</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>starling-cluster</artifactId>
  <description>The protocols: sequencer, ledger, feeds, region hosts and gateways.</description>

  <properties>
    <tests.inThreads>true</tests.inThreads>
    <!-- A simulation does not mind pauses, and this collector costs it least. -->
    <argLine>-XX:+UseParallelGC -XX:MaxNewSize=2g</argLine>
    <simulations.jvm />
    <jvm>${simulations.jvm}</jvm>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.starling</groupId>
      <artifactId>starling-index</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.starling</groupId>
      <artifactId>starling-client</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.starling</groupId>
      <artifactId>starling-verify</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <!-- Otherwise the class of a message that has been deleted stays, and breaks the next build. -->
          <incrementalCompilation>false</incrementalCompilation>
          <cleanOutputDirectories>true</cleanOutputDirectories>
          <importPaths>
            <importPath>${project.basedir}/../api/src/main/protobuf</importPath>
          </importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
