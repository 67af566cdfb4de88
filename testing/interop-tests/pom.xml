<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.epochsink</groupId>
    <artifactId>epochsink-parent</artifactId>
    <version>0.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>epochsink-interop-tests</artifactId>
  <description>Tests of the built package against Kafka, MinIO, the JDBC catalog, PyIceberg and Spark</description>

  <properties>
    <repository.directory>${project.basedir}/../..</repository.directory>
    <spark.jars.directory>${project.build.directory}/spark-jars</spark.jars.directory>
  </properties>

  <dependencies>
    <!-- Makes Maven build the package first. The tests use only its launcher. -->
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-dist</artifactId>
      <version>${project.version}</version>
      <type>pom</type>
      <scope>test</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.epochsink</groupId>
      <artifactId>epochsink-kafka-broker</artifactId>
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
        <artifactId>maven-failsafe-plugin</artifactId>
        <configuration>
          <forkCount>0.125C</forkCount>
          <systemPropertyVariables>
            <repository.directory>${repository.directory}</repository.directory>
            <package.archive>${repository.directory}/dist/target/epochsink-${project.version}.tar.gz</package.archive>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>external</id>
      <build>
        <plugins>
          <plugin>
            <artifactId>maven-dependency-plugin</artifactId>
            <version>3.8.1</version>
            <executions>
              <execution>
                <id>copy-spark-jars</id>
                <phase>package</phase>
                <goals>
                  <goal>copy</goal>
                </goals>
                <configuration>
                  <outputDirectory>${spark.jars.directory}</outputDirectory>
                  <artifactItems>
                    <artifactItem>
                      <groupId>org.apache.iceberg</groupId>
                      <artifactId>iceberg-spark-runtime-4.1_2.13</artifactId>
                      <version>${iceberg.version}</version>
                    </artifactItem>
                    <artifactItem>
                      <groupId>org.apache.iceberg</groupId>
                      <artifactId>iceberg-aws-bundle</artifactId>
                      <version>${iceberg.version}</version>
                    </artifactItem>
                  </artifactItems>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
