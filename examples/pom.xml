<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.dunlin</groupId>
    <artifactId>dunlin</artifactId>
    <version>0.9.0</version>
  </parent>
  <artifactId>dunlin-examples</artifactId>
  <description>Short programs that use Dunlin</description>

  <dependencies>
    <dependency>
      <groupId>dev.dunlin</groupId>
      <artifactId>dunlin-client</artifactId>
    </dependency>
  </dependencies>
</project>
