import io.roost.client.RoostClient;
import java.util.Random;
import java.util.stream.LongStream;

/** Verifies every kind of query on the segments that .ci/checks/previous-client publishes. */
public class VerifyAnswers {
  private static final String EXPRESSION = "even EXCLUDING triple";
  private static final long ID_LIMIT = 12_000_000;

  public static void main(String[] addresses) {
    try (RoostClient client = RoostClient.connect(addresses)) {
      long[] ids = new Random(1).longs(5000, 0, ID_LIMIT).toArray();
      boolean[] batch = client.containsEach(EXPRESSION, ids).getValue();
      for (int i = 0; i < ids.length; i++) {
        long id = ids[i];
        assertEqual("containsEach of " + id, batch[i], isMember(id));
        assertEqual("contains of " + id, client.contains(EXPRESSION, id).getValue(), isMember(id));
      }
      assertEqual("explain", client.explain(EXPRESSION, 4).getValue().isMember(), true);
      assertEqual("count", client.count(EXPRESSION).getValue(), ID_LIMIT / 3);
      assertEqual("split", client.split(EXPRESSION, 4).getValue().get(3).count(), ID_LIMIT / 12);
      var members = client.iterateMembers(EXPRESSION).getValue();
      LongStream.range(0, ID_LIMIT)
          .filter(VerifyAnswers::isMember)
          .forEach(id -> assertEqual("nextLong", members.nextLong(), id));
      assertEqual("hasNext", members.hasNext(), false);
      System.out.println("All answers are exact; readers: " + client.getReaders().size());
    }
  }

  private static boolean isMember(long id) {
    return id % 2 == 0 && id % 3 != 0;
  }

  private static void assertEqual(String operation, Object actual, Object expected) {
    if (!actual.equals(expected)) {
      throw new AssertionError(operation + " returned " + actual + ", expected " + expected);
    }
  }
}
