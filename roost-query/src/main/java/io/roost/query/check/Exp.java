package io.roost.query.check;
import io.roost.protocol.*;
public class Exp {
 public static final int COLD = Integer.getInteger("exp.cold", 0);
 public static final boolean FILL = Boolean.getBoolean("exp.fill");
 public static final RoostException STARTING = new RoostException(ErrorCode.STORE_UNAVAILABLE, "starting");
 public static final RoostException LOADING = io.roost.query.admission.Overload.createRefusal("loading");
}