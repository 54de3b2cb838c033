# Three nodes on one machine, to try Dunlin out. docs/operations/deploy.md has the steps.
name: dunlin

x-node: &node
  image: dunlin:0.9.0
  restart: on-failure
  stop_grace_period: 75s
  mem_limit: 2g
  ulimits:
    nofile: 65536

services:
  dunlin-0:
    <<: *node
    command: >-
      node --dir=/var/lib/dunlin/data --credentials=/etc/dunlin/credentials --listen=0.0.0.0:6432
      --advertise=dunlin-0:6432 --join=dunlin-0:6432,dunlin-1:6432,dunlin-2:6432
    ports: ["127.0.0.1:6432:6432"]
    volumes: ["dunlin-0:/var/lib/dunlin", "credentials:/etc/dunlin"]
  dunlin-1:
    <<: *node
    command: >-
      node --dir=/var/lib/dunlin/data --credentials=/etc/dunlin/credentials --listen=0.0.0.0:6432
      --advertise=dunlin-1:6432 --join=dunlin-0:6432,dunlin-1:6432,dunlin-2:6432
    ports: ["127.0.0.1:6433:6432"]
    volumes: ["dunlin-1:/var/lib/dunlin", "credentials:/etc/dunlin"]
  dunlin-2:
    <<: *node
    command: >-
      node --dir=/var/lib/dunlin/data --credentials=/etc/dunlin/credentials --listen=0.0.0.0:6432
      --advertise=dunlin-2:6432 --join=dunlin-0:6432,dunlin-1:6432,dunlin-2:6432
    ports: ["127.0.0.1:6434:6432"]
    volumes: ["dunlin-2:/var/lib/dunlin", "credentials:/etc/dunlin"]

volumes:
  credentials:
  dunlin-0:
  dunlin-1:
  dunlin-2:
