<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.dunlin</groupId>
    <artifactId>dunlin</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>dunlin-core</artifactId>
  <description>Types, column batches, weights and their binary form</description>
</project>
