package io.roost.client;

import io.roost.protocol.Expression;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Whether an id is in the result of an expression, and whether it is in each segment. */
public record Explanation(boolean isMember, Map<String, Boolean> membershipBySegment) {
  static Explanation from(Expression expression, List<Boolean> answers) {
    Map<String, Boolean> membershipBySegment = new LinkedHashMap<>();
    for (int i = 0; i < expression.getSegmentCount(); i++) {
      membershipBySegment.put(expression.getSegment(i), answers.get(i + 1));
    }
    return new Explanation(answers.get(0), Collections.unmodifiableMap(membershipBySegment));
  }
}
