package dev.dunlin.serve.login;

/** The user that a session acts as. */
public final class Principal {
  private final String name;

  Principal(String name) {
    this.name = name;
  }

  public String name() {
    return name;
  }
}
