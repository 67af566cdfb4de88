<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochsink</groupId>
    <artifactId>epochsink-dist-parent</artifactId>
    <version>0.6.0</version>
    <relativePath>../parent</relativePath>
  </parent>
  <artifactId>epochsink-dist-writer</artifactId>
  <packaging>pom</packaging>
  <description>The class path of a writer. A JVM keeps the index of each jar in memory, and writers are many.</description>

  <properties>
    <dist.directory>${project.basedir}/..</dist.directory>
    <class.path.name>writer</class.path.name>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-cli</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-sources</artifactId>
    </dependency>
  </dependencies>
</project>
