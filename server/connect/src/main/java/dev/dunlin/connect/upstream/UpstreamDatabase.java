package dev.dunlin.connect.upstream;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PreferQueryMode;
import org.postgresql.ssl.NonValidatingFactory;

/**
 * Connects to the database that a source's options name. Each option sets one of the driver's
 * properties, so none can name a file, a class or a second address.
 */
public final class UpstreamDatabase {
  private static final Pattern ADDRESS =
      Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+]):(\\d{1,5})/([^?\\p{Cntrl}]+)");

  private static final int PORT_MAX = 65_535;
  private static final int CONNECT_SECONDS = 5;
  private static final int ANSWER_SECONDS = 10;

  private final PGSimpleDataSource source = new PGSimpleDataSource();

  /** Throws an error for the client if the options are wrong. */
  public UpstreamDatabase(Connector connector) {
    Matcher address = ADDRESS.matcher(connector.option(Option.DATABASE).orElse(""));
    if (!address.matches() || Integer.parseInt(address.group(2)) > PORT_MAX) {
      throw Option.DATABASE.invalid("Give host:port/database.");
    }
    source.setServerNames(new String[] {address.group(1)});
    source.setPortNumbers(new int[] {Integer.parseInt(address.group(2))});
    source.setDatabaseName(address.group(3));
    source.setUser(
        connector
            .option(Option.DATABASE_USERNAME)
            .orElseThrow(() -> Option.DATABASE_USERNAME.invalid("It is required with database.")));
    // With none at all, the driver would look in this machine's password file.
    source.setPassword(connector.option(Option.DATABASE_PASSWORD).orElse(""));
    source.setApplicationName("dunlin");
    source.setGssEncMode("disable");
    source.setConnectTimeout(CONNECT_SECONDS);
    source.setSocketTimeout(ANSWER_SECONDS);
    source.setMaxResultBuffer("16M");

    String authorities = connector.option(Option.DATABASE_SSL_CA).orElse("");
    String mode =
        connector
            .option(Option.DATABASE_SSL_MODE)
            .orElse(authorities.isEmpty() ? "prefer" : "verify-full");
    // As in libpq, an authority that is given is not ignored.
    if (mode.equals("require") && !authorities.isEmpty()) {
      mode = "verify-ca";
    }
    source.setSslMode(mode);
    source.setSslfactory(
        (mode.startsWith("verify-") ? TrustedCertificates.class : NonValidatingFactory.class)
            .getName());
    source.setSslFactoryArg(authorities);
  }

  /** For the commands of logical replication. Later connections of this object are such too. */
  public Connection connectForReplication() throws SQLException {
    source.setReplication("database");
    source.setAssumeMinServerVersion("10");
    source.setPreferQueryMode(PreferQueryMode.SIMPLE);
    return connect();
  }

  public Connection connect() throws SQLException {
    return source.getConnection();
  }
}
