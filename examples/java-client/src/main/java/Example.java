import io.roost.client.RoostClient;

public class Example {
  public static void main(String[] args) {
    String reader = System.getenv().getOrDefault("ROOST_READER", "127.0.0.1:7400");
    try (RoostClient client = RoostClient.connect(reader)) {
      boolean isMember = client.contains("vip EXCLUDING opted-out", 42).getValue();
      long count = client.count("vip EXCLUDING opted-out").getValue();
      System.out.println(isMember + " " + count);
    }
  }
}
