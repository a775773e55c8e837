//! The score chart, as inline SVG.

use maud::{Markup, html};

use crate::format::format_score;

const WIDTH: f64 = 1040.0;
const HEIGHT: f64 = 300.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 16.0;
const TOP: f64 = 14.0;
const BOTTOM: f64 = HEIGHT - 44.0;

pub struct Point {
    /// A round or version number.
    pub number: u64,
    pub score: f64,
    pub is_refused: bool,
}

/// A linear map from values to pixels, which clamps values outside its range.
struct Axis {
    min: f64,
    max: f64,
    min_pixel: f64,
    max_pixel: f64,
}

impl Axis {
    fn get_pixel(&self, value: f64) -> String {
        let fraction = ((value - self.min) / (self.max - self.min)).clamp(0.0, 1.0);
        format!("{:.1}", self.min_pixel + fraction * (self.max_pixel - self.min_pixel))
    }

    /// Returns about six round values in the range, at least `min_step` apart.
    fn list_ticks(&self, min_step: f64) -> Vec<f64> {
        let rough_step = ((self.max - self.min) / 7.0).max(min_step);
        let power = 10f64.powf(rough_step.log10().floor());
        let factor = [1.0, 2.0, 5.0].into_iter().find(|factor| factor * power >= rough_step).unwrap_or(10.0);
        let step = factor * power;
        ((self.min / step).ceil() as i64..=(self.max / step).floor() as i64).map(|index| index as f64 * step).collect()
    }
}

/// An untrained policy can score orders of magnitude below a trained one, so the range omits such outliers.
fn create_score_axis(points: &[Point], best_plant_score: Option<f64>) -> Axis {
    let mut scores: Vec<f64> = points.iter().map(|point| point.score).collect();
    scores.sort_by(f64::total_cmp);
    let comparison_score = best_plant_score.unwrap_or(scores[scores.len() / 2]);
    let max = scores[scores.len() - 1].max(comparison_score);
    let typical_min = scores[scores.len() / 4].min(comparison_score);
    let cutoff = if typical_min < max { max - 6.0 * (max - typical_min) } else { f64::MIN };
    let min = scores.iter().copied().find(|&score| score >= cutoff).unwrap_or(typical_min).min(typical_min);
    let margin = ((max - min) * 0.08).max(max.abs() * 1e-3).max(1e-9);
    Axis { min: min - margin, max: max + margin, min_pixel: BOTTOM, max_pixel: TOP }
}

/// Draws `points`, which are sorted by number. `number_name` labels the horizontal axis.
pub fn render_score_chart(number_name: &str, points: &[Point], best_plant_score: Option<f64>) -> Markup {
    let (Some(first), Some(last)) = (points.first(), points.last()) else {
        return html! { p.note { "No policy has been scored yet." } };
    };
    let x = Axis { min: first.number as f64 - 0.5, max: last.number as f64 + 0.5, min_pixel: LEFT, max_pixel: RIGHT };
    let y = create_score_axis(points, best_plant_score);
    let format_vertex = |point: &Point| format!("{},{} ", x.get_pixel(point.number as f64), y.get_pixel(point.score));
    let vertices: String = points.iter().filter(|point| !point.is_refused).map(format_vertex).collect();
    html! {
        svg.chart viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label={ "Score by " (number_name) } {
            @for tick in y.list_ticks(0.0) {
                line.grid x1=(LEFT) x2=(RIGHT) y1=(y.get_pixel(tick)) y2=(y.get_pixel(tick)) {}
                text x=(LEFT - 8.0) y=(y.get_pixel(tick)) dy="4" text-anchor="end" { (tick as f32) }
            }
            @for tick in x.list_ticks(1.0) {
                text x=(x.get_pixel(tick)) y=(BOTTOM + 18.0) text-anchor="middle" { (tick) }
            }
            text x=((LEFT + RIGHT) / 2.0) y=(HEIGHT - 6.0) text-anchor="middle" { (number_name) }
            @if let Some(score) = best_plant_score {
                line.benchmark x1=(LEFT) x2=(RIGHT) y1=(y.get_pixel(score)) y2=(y.get_pixel(score)) {}
                text x=(RIGHT) y=(y.get_pixel(score)) dy="15" text-anchor="end" {
                    "best plant's operator: " (format_score(score))
                }
            }
            polyline.series points=(vertices) {}
            @for point in points {
                circle.refused[point.is_refused].clamped[point.score < y.min]
                    cx=(x.get_pixel(point.number as f64)) cy=(y.get_pixel(point.score)) r="3.5" {
                    title { (number_name) " " (point.number) ": " (format_score(point.score)) }
                }
            }
        }
        p.note {
            "Score on the reference check; higher is better."
            @if points.iter().any(|point| point.is_refused) { " Red points were refused." }
            @if points.iter().any(|point| point.score < y.min) { " Hollow points lie below the axis." }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_points(scores: &[f64]) -> Vec<Point> {
        (1..).zip(scores).map(|(number, &score)| Point { number, score, is_refused: false }).collect()
    }

    #[test]
    fn score_axis_omits_outliers_and_includes_the_best_plant() {
        let axis = create_score_axis(&create_points(&[-9000.0, -120.0, -115.0, -112.0, -110.0]), Some(-105.0));
        assert!((-125.0..-120.0).contains(&axis.min), "{}", axis.min);
        assert!((-105.0..-100.0).contains(&axis.max), "{}", axis.max);
        assert_eq!(axis.list_ticks(0.0), [-120.0, -115.0, -110.0, -105.0]);
    }

    #[test]
    fn constant_scores_have_finite_coordinates() {
        for scores in [&[0.0][..], &[-3.0, -3.0]] {
            let svg = render_score_chart("round", &create_points(scores), None).into_string();
            assert_eq!(svg.matches("cy=\"135.0\"").count(), scores.len(), "{svg}");
        }
    }
}
