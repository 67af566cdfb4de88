<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochsink</groupId>
    <artifactId>epochsink-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>epochsink-writer</artifactId>
  <description>The writer library</description>

  <dependencies>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-parquet</artifactId>
    </dependency>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-test-support</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>net.jqwik</groupId>
      <artifactId>jqwik</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- Iceberg's own Parquet reader and writer, against which staged files are checked. -->
    <dependency>
      <groupId>org.apache.iceberg</groupId>
      <artifactId>iceberg-parquet</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-client-api</artifactId>
      <version>3.4.1</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.apache.hadoop</groupId>
      <artifactId>hadoop-client-runtime</artifactId>
      <version>3.4.1</version>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>
</project>
