package dev.dunlin.chaos.load;

/** One client's thread. */
interface Client {
  void run() throws InterruptedException;
}
