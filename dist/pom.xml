<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochsink</groupId>
    <artifactId>epochsink-dist-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>parent</relativePath>
  </parent>
  <artifactId>epochsink-dist</artifactId>
  <packaging>pom</packaging>
  <description>The full package: target/epochsink/ and its tar.gz archive</description>

  <properties>
    <dist.directory>${project.basedir}</dist.directory>
    <archive.directory>${project.build.directory}</archive.directory>
    <class.path.name>all</class.path.name>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-dist-server</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
    </dependency>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-simulation</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-harness</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>copy-libraries</id>
            <phase>prepare-package</phase>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-resources-plugin</artifactId>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
