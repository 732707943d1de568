package dashboard_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/dashboard"
)

func getPath(path, etag string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	request.Header.Set("If-None-Match", etag)
	notFound := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusTeapot) })
	dashboard.NewHandler(notFound).ServeHTTP(recorder, request)
	return recorder
}

func TestFilesHaveContentTypePolicyAndETag(t *testing.T) {
	previousETag := `"other"`
	for path, contentType := range map[string]string{
		"/": "text/html", "/assets/main.js": "text/javascript", "/assets/style.css": "text/css", "/assets/icon.svg": "image/svg+xml",
	} {
		response := getPath(path, previousETag)
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Type"), contentType)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'")
		previousETag = response.Header().Get("ETag")
		require.Equal(t, http.StatusNotModified, getPath(path, previousETag).Code, path)
	}
}

func TestOtherPathsReachNotFoundHandler(t *testing.T) {
	for _, path := range []string{"/assets", "/assets/", "/assets/missing.js", "/dashboard.go", "/assets/../index.html"} {
		require.Equal(t, http.StatusTeapot, getPath(path, "").Code, path)
	}
}
