# Three nodes on one machine, to try Dunlin out. docs/deployment.md has the steps.
name: dunlin

x-node: &node
  image: dunlin:0.1.0
  restart: on-failure
  stop_grace_period: 75s
  mem_limit: 2g
  ulimits:
    nofile: 65536

services:
  node1:
    <<: *node
    command: >-
      node --dir=/var/lib/dunlin/data --credentials=/etc/dunlin/credentials --listen=0.0.0.0:6432
      --advertise=node1:6432 --join=node1:6432,node2:6432,node3:6432
    ports: ["127.0.0.1:6432:6432"]
    volumes: ["node1:/var/lib/dunlin", "credentials:/etc/dunlin"]
  node2:
    <<: *node
    command: >-
      node --dir=/var/lib/dunlin/data --credentials=/etc/dunlin/credentials --listen=0.0.0.0:6432
      --advertise=node2:6432 --join=node1:6432,node2:6432,node3:6432
    ports: ["127.0.0.1:6433:6432"]
    volumes: ["node2:/var/lib/dunlin", "credentials:/etc/dunlin"]
  node3:
    <<: *node
    command: >-
      node --dir=/var/lib/dunlin/data --credentials=/etc/dunlin/credentials --listen=0.0.0.0:6432
      --advertise=node3:6432 --join=node1:6432,node2:6432,node3:6432
    ports: ["127.0.0.1:6434:6432"]
    volumes: ["node3:/var/lib/dunlin", "credentials:/etc/dunlin"]

volumes:
  credentials:
  node1:
  node2:
  node3:
