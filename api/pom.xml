<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tallystream</groupId>
    <artifactId>tallystream-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tallystream-api</artifactId>
  <description>Job API, schemas, columns and the sink interface.</description>
</project>
