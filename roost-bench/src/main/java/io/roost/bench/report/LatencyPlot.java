package io.roost.bench.report;

import static io.roost.bench.report.Formats.formatDecimal;

import java.util.List;
import java.util.StringJoiner;

/** Draws each second's latency percentiles on a logarithmic axis, as SVG. */
public final class LatencyPlot {
  private static final int LEFT = 70;
  private static final int RIGHT = 940;
  private static final int TOP = 40;
  private static final int BOTTOM = 400;
  private static final int MAX_TIME_LABEL_COUNT = 12;

  /** One label for each power of ten. Failed checks are drawn at the top. */
  private static final List<String> DECADE_LABELS =
      List.of("0.01 ms", "0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", ">= 10 s");

  private static final double MIN_MICROS = 10;

  private record Series(String label, double percentile, String color) {}

  private static final List<Series> SERIES =
      List.of(
          new Series("p99.9", 99.9, "#e69f00"),
          new Series("p99", 99, "#0072b2"),
          new Series("p50", 50, "#009e73"));

  private final RunResult result;
  private final StringBuilder elements = new StringBuilder();

  private LatencyPlot(RunResult result) {
    this.result = result;
  }

  public static String renderSvg(RunResult result) {
    var plot = new LatencyPlot(result);
    plot.drawAxes();
    SERIES.forEach(plot::drawSeries);
    plot.drawMarker(result.settings().warmUpSeconds(), "end of warm-up");
    result.sortWindows().forEach(window -> plot.drawMarker(window.startSecond(), window.name()));
    return """
    <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 445" font-family="sans-serif" \
    font-size="12">
    <title>Check latency in each second</title>
    <rect width="960" height="445" fill="white"/>
    %s</svg>
    """
        .formatted(plot.elements);
  }

  private void drawAxes() {
    for (int decade = 0; decade < DECADE_LABELS.size(); decade++) {
      double y = getY(MIN_MICROS * Math.pow(10, decade));
      drawLine(formatPoint(LEFT, y) + " " + formatPoint(RIGHT, y), "#dddddd");
      drawText(LEFT - 6, y + 4, 0, "end", "black", DECADE_LABELS.get(decade));
    }
    int secondCount = result.seconds().size();
    int step = Math.ceilDiv(secondCount, MAX_TIME_LABEL_COUNT * 10) * 10;
    for (int second = 0; second <= secondCount; second += step) {
      drawText(getX(second), BOTTOM + 16, 0, "middle", "black", Integer.toString(second));
    }
    drawText((LEFT + RIGHT) / 2.0, BOTTOM + 36, 0, "middle", "black", "seconds since the start");
  }

  private void drawSeries(Series series) {
    var points = new StringJoiner(" ");
    for (int second = 0; second < result.seconds().size(); second++) {
      long micros =
          result.seconds().get(second).latencies().getValueAtPercentile(series.percentile());
      points.add(formatPoint(getX(second + 0.5), getY((double) micros)));
    }
    drawLine(points.toString(), series.color());
    drawText(
        LEFT + 60 * SERIES.indexOf(series), TOP - 16, 0, "start", series.color(), series.label());
  }

  private void drawMarker(int second, String label) {
    double x = getX(second);
    drawLine(formatPoint(x, TOP) + " " + formatPoint(x, BOTTOM), "#999999");
    drawText(x - 3, TOP + 4, -90, "end", "#555555", label);
  }

  private void drawLine(String points, String color) {
    elements.append(
        "<polyline points=\"%s\" fill=\"none\" stroke=\"%s\"/>\n".formatted(points, color));
  }

  private void drawText(double x, double y, int degrees, String anchor, String color, String text) {
    String escaped = text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    elements.append(
        "<text transform=\"translate(%s) rotate(%s)\" text-anchor=\"%s\" fill=\"%s\">%s</text>\n"
            .formatted(formatPoint(x, y), degrees, anchor, color, escaped));
  }

  private double getX(double second) {
    return LEFT + (RIGHT - LEFT) * second / result.seconds().size();
  }

  private static double getY(double micros) {
    double height = Math.log10(micros / MIN_MICROS) / (DECADE_LABELS.size() - 1);
    return BOTTOM - (BOTTOM - TOP) * Math.clamp(height, 0, 1);
  }

  private static String formatPoint(double x, double y) {
    return formatDecimal(x, 1) + "," + formatDecimal(y, 1);
  }
}
