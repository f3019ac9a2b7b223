<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.starling</groupId>
    <artifactId>starling</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>starling-cluster</artifactId>
  <packaging>pom</packaging>
  <description>The protocols, with a module for each stage.</description>

  <modules>
    <module>base</module>
    <module>writes</module>
    <module>feed</module>
    <module>ledger</module>
    <module>regions</module>
    <module>queries</module>
    <module>control</module>
    <module>node</module>
    <module>simulation</module>
  </modules>

  <properties>
    <tests.inThreads>true</tests.inThreads>
    <!-- A simulation does not mind pauses, and this collector costs it least. -->
    <argLine>-XX:+UseParallelGC -XX:MaxNewSize=2g</argLine>
    <simulations.jvm />
    <jvm>${simulations.jvm}</jvm>
  </properties>

  <build>
    <pluginManagement>
      <plugins>
        <plugin>
          <artifactId>maven-jar-plugin</artifactId>
          <executions>
            <!-- A module whose test classes serve later modules gives this a phase. -->
            <execution>
              <id>shared-tests</id>
              <phase>none</phase>
              <goals>
                <goal>test-jar</goal>
              </goals>
              <configuration>
                <!-- Maven looks for this jar even when it builds no tests. -->
                <skip>false</skip>
              </configuration>
            </execution>
          </executions>
        </plugin>
      </plugins>
    </pluginManagement>
  </build>
</project>
