<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochsink</groupId>
    <artifactId>epochsink-parent</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>epochsink-compaction</artifactId>
  <description>The service that spreads rewrite tasks over worker processes, and the worker</description>

  <dependencies>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-table</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-expected-failures</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.awaitility</groupId>
      <artifactId>awaitility</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <configuration>
          <importPaths>
            <importPath>${project.basedir}/../table/src/main/proto</importPath>
            <importPath>${project.basedir}/../protocol/src/main/proto</importPath>
          </importPaths>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
